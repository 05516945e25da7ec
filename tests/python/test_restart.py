from pathlib import Path

from dev_cluster import NODE_COUNT, DevCluster
from reference import PAYLOAD_SCHEMA, MirroredCollection, build_match_filter


def test_acknowledged_writes_survive_sigkill_of_all_nodes(tmp_path: Path) -> None:
    cluster = DevCluster(tmp_path)
    cluster.start_nodes()
    try:
        collection = MirroredCollection(cluster.connect_client(0, "rest"), "products")
        collection.create_payload_indexes()
        for stock, protocol in enumerate(["grpc", "rest"]):
            collection.call_both("delete", build_match_filter("stock", stock))
            collection.call_both("set_payload", {"stock": 5}, build_match_filter("brand", "acme"))
            collection.call_both("upsert", collection.generate_points(range(180, 260)), wait=False)
            cluster.kill_nodes()
            cluster.start_nodes()
            for node_index in range(NODE_COUNT):
                collection.client = cluster.connect_client(node_index, protocol)
                collection.assert_contents_equal()
                collection.assert_contents_equal(build_match_filter("stock", 5))
                collection.assert_query_equal(query=200, using="Cosine")
            info = collection.client.get_collection("products")
            assert info.payload_schema.keys() == PAYLOAD_SCHEMA.keys()
    finally:
        cluster.stop_nodes()
