"""A verification that cannot decode a plan marks nothing, so the next backup shares damaged objects.

Every object under `files/` has one flipped bit. The control leaves the latest plan intact.
"""

from release_harness import Cluster, SetupError, log_message, run_scenario

POINT_COUNT = 2000


def check_backup(cluster: Cluster, is_control: bool) -> str | None:
    store_directory = cluster.directory / "store"
    node = cluster.start_nodes(1, "--backup-store", str(store_directory))[0]
    body = {"vectors": {"size": 4, "distance": "Dot"}, "shard_number": 1}
    node.fetch_result("PUT", "/collections/items", body)
    points = [{"id": id_, "vector": [id_, 1, 2, 3]} for id_ in range(POINT_COUNT)]
    node.upsert_points("items", points)
    node.fetch_result("POST", "/collections/items/backups")
    name = node.fetch_result("POST", "/collections/items/backups")["name"]
    paths = list(store_directory.glob("files/*/*"))
    if not is_control:
        paths.append(store_directory / "plans" / name)
    for path in paths:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    status, response = node.send_request("POST", f"/backups/{name}/verify")
    if status == 200 and response["result"]["valid"]:
        raise SetupError("the damaged backup is valid")
    log_message(f"the verification returned {status}")
    name = node.fetch_result("POST", "/collections/items/backups")["name"]
    body = {"collection_name": "restored"}
    status, response = node.send_request("POST", f"/backups/{name}/restore", body, 50)
    if status == 200 and node.count_points("restored") == POINT_COUNT:
        return None
    return f"the next backup succeeded, and its restore returned {status}: {response}"


if __name__ == "__main__":
    run_scenario(check_backup)
