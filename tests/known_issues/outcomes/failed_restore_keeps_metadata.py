"""After a failed restore, the restore of an older backup has the failed backup's metadata.

The control omits the restore of the corrupt backup.
"""

from release_harness import Cluster, SetupError, log_message, run_scenario

PARAMETERS = {"vectors": {"size": 4, "distance": "Dot"}, "shard_number": 1}


def check_metadata(cluster: Cluster, is_control: bool) -> str | None:
    store_directory = cluster.directory / "store"
    node = cluster.start_nodes(1, "--backup-store", str(store_directory))[0]
    for collection in ("items", "target"):
        node.fetch_result("PUT", f"/collections/{collection}", PARAMETERS)
    names = {}
    for model in ("old", "new"):
        node.fetch_result("PATCH", "/collections/items", {"metadata": {"model": model}})
        point = {"id": 1, "vector": [1, 2, 3, 4], "payload": {"model": model}}
        node.upsert_points("items", [point])
        names[model] = node.fetch_result("POST", "/collections/items/backups?full=true")["name"]
    for path in (store_directory / "files" / names["new"]).iterdir():
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    body = {"collection_name": "target"}
    if not is_control:
        status, response = node.send_request("POST", f"/backups/{names['new']}/restore", body)
        log_message(f"the restore of the corrupt backup returned {status}: {response}")
        if status == 200:
            raise SetupError("the corrupt backup was restored")
    node.fetch_result("POST", f"/backups/{names['old']}/restore", body)
    payload = node.fetch_result("GET", "/collections/target/points/1")["payload"]
    metadata = node.fetch_result("GET", "/collections/target")["config"].get("metadata")
    return None if metadata == payload else f"the point has {payload}, the metadata is {metadata}"


if __name__ == "__main__":
    run_scenario(check_metadata)
