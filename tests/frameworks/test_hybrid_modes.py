"""The hybrid modes of three frameworks, and mem0. Small embeddings replace their models."""

import json
import threading
import uuid
import zlib
from collections.abc import Iterator
from http.server import BaseHTTPRequestHandler, HTTPServer

import haystack
import langchain_qdrant
import mem0
import pytest
from dev_cluster import DevCluster
from haystack_integrations.components.retrievers.qdrant import QdrantHybridRetriever
from haystack_integrations.document_stores.qdrant import QdrantDocumentStore
from langchain_core.embeddings import Embeddings
from llama_index.core.schema import TextNode
from llama_index.core.vector_stores import VectorStoreQuery
from llama_index.vector_stores.qdrant import QdrantVectorStore
from qdrant_client import QdrantClient

TOPICS = [{"shoe", "sneaker"}, {"kettle"}, {"lamp"}]
TEXTS = ["red sneaker", "kettle x200", "desk lamp", "floor lamp"]
# Only the dense vector finds the first text, and only the sparse vector finds the second.
QUERY = "shoe x200"
EXPECTED_TEXTS = {"red sneaker", "kettle x200"}


def embed_densely(text: str) -> list[float]:
    counts = [float(len(topic & set(text.split()))) for topic in TOPICS]
    return [*counts, 1.0 if "lamp" in text or text == QUERY else 0.0]


def embed_sparsely(text: str) -> dict[str, list]:
    indexes = sorted({zlib.crc32(word.encode()) for word in text.split()})
    return {"indices": indexes, "values": [1.0] * len(indexes)}


class DenseEmbeddings(Embeddings):
    def embed_documents(self, texts: list[str]) -> list[list[float]]:
        return list(map(embed_densely, texts))

    def embed_query(self, text: str) -> list[float]:
        return embed_densely(text)


class SparseEmbeddings(langchain_qdrant.SparseEmbeddings):
    def embed_documents(self, texts: list[str]) -> list[langchain_qdrant.SparseVector]:
        return list(map(self.embed_query, texts))

    def embed_query(self, text: str) -> langchain_qdrant.SparseVector:
        return langchain_qdrant.SparseVector(**embed_sparsely(text))


def test_langchain_fuses_both_rankings(connection: dict, name: str) -> None:
    store = langchain_qdrant.QdrantVectorStore.from_texts(
        TEXTS,
        DenseEmbeddings(),
        collection_name=name,
        sparse_embedding=SparseEmbeddings(),
        retrieval_mode=langchain_qdrant.RetrievalMode.HYBRID,
        **connection,
    )
    assert {hit.page_content for hit in store.similarity_search(QUERY, k=2)} == EXPECTED_TEXTS


def test_llama_index_fuses_both_rankings(connection: dict, name: str) -> None:
    def embed_batch(texts: list[str]) -> tuple[list, list]:
        vectors = list(map(embed_sparsely, texts))
        return [vector["indices"] for vector in vectors], [vector["values"] for vector in vectors]

    store = QdrantVectorStore(
        name,
        QdrantClient(**connection),
        enable_hybrid=True,
        sparse_doc_fn=embed_batch,
        sparse_query_fn=embed_batch,
    )
    store.add([TextNode(text=text, embedding=embed_densely(text)) for text in TEXTS])
    query = VectorStoreQuery(
        embed_densely(QUERY), query_str=QUERY, mode="hybrid", similarity_top_k=2, hybrid_top_k=2
    )
    assert {node.get_content() for node in store.query(query).nodes} == EXPECTED_TEXTS


def test_haystack_fuses_both_rankings(connection: dict, name: str) -> None:
    def embed_text(text: str) -> haystack.dataclasses.SparseEmbedding:
        return haystack.dataclasses.SparseEmbedding(**embed_sparsely(text))

    store = QdrantDocumentStore(
        index=name, embedding_dim=len(TOPICS) + 1, use_sparse_embeddings=True, **connection
    )
    documents = [
        haystack.Document(
            content=text, embedding=embed_densely(text), sparse_embedding=embed_text(text)
        )
        for text in TEXTS
    ]
    store.write_documents(documents)
    result = QdrantHybridRetriever(store).run(embed_densely(QUERY), embed_text(QUERY), top_k=2)
    assert {document.content for document in result["documents"]} == EXPECTED_TEXTS


class EmbeddingHandler(BaseHTTPRequestHandler):
    """Serves the embeddings of OpenAI's protocol, which mem0 uses by default."""

    def do_POST(self) -> None:
        request = json.loads(self.rfile.read(int(self.headers["content-length"])))
        vectors = [(embed_densely(text) + [0.0] * 1536)[:1536] for text in request["input"]]
        data = [{"index": index, "embedding": vector} for index, vector in enumerate(vectors)]
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps({"data": data}).encode())


@pytest.fixture(name="embedding_server")
def run_embedding_server(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    with HTTPServer(("127.0.0.1", 0), EmbeddingHandler) as server:
        monkeypatch.delenv("OPENAI_API_BASE", raising=False)
        monkeypatch.setenv("OPENAI_BASE_URL", f"http://127.0.0.1:{server.server_port}")
        monkeypatch.setenv("OPENAI_API_KEY", "unused")
        threading.Thread(target=server.serve_forever).start()
        yield
        server.shutdown()


@pytest.mark.usefixtures("embedding_server")
def test_mem0_works_with_its_defaults(cluster: DevCluster) -> None:
    location = {"host": "127.0.0.1", "port": cluster.base_port}
    memory = mem0.Memory.from_config({"vector_store": {"provider": "qdrant", "config": location}})
    user = {"user_id": uuid.uuid4().hex}
    # `infer` would ask a language model for the facts.
    ids = [memory.add(text, infer=False, **user)["results"][0]["id"] for text in TEXTS]
    memory.add("blue shoe", infer=False, user_id="other")
    assert memory.search("shoe", filters=user)["results"][0]["memory"] == "red sneaker"
    memory.update(ids[1], "steel kettle")
    memory.delete(ids[0])
    texts = {item["memory"] for item in memory.get_all(filters=user)["results"]}
    assert texts == {"steel kettle", *TEXTS[2:]}
