"""`migrate` rounds a `float16` vector of release 0.3.0, which is stored as `float32`.

The source runs that release, and then the current one. The control declares `float32`.
"""

import signal

from harness import Cluster, get_release_binary, run_scenario, wait_until

VECTOR = [2049.0, 0.1]


def check_migration(cluster: Cluster, is_control: bool) -> str | None:
    (source,) = cluster.start_nodes(1, binary=get_release_binary("0.3.0"))
    datatype = "float32" if is_control else "float16"
    vectors = {"size": 2, "distance": "Euclid", "datatype": datatype}
    source.create_collection("products", vectors=vectors, shard_number=1)
    source.upsert_points("products", [{"id": 1, "vector": VECTOR}])
    (target,) = cluster.start_nodes(1)

    def copy_vector(name: str) -> object:
        command = ["migrate", "products", f"--source-url={source.url}"]
        command += [f"--target-collection={name}", f"--state-file={cluster.directory / name}"]
        for flags in [[], ["--verify"]]:
            assert target.run_command(*command, *flags).exit_status == 0, "the pass succeeds"
        return target.fetch_result("GET", f"/collections/{name}/points/1")["vector"]

    copies = [copy_vector("before")]
    source.stop_process(signal.SIGTERM)
    source.start_process(binary=cluster.binary)
    wait_until(
        lambda: (source.try_fetch_overview() or {}).get("cluster_version", 0) >= 4,
        60,
        "the cluster version has risen",
    )
    source.wait_until_ready()
    copies.append(copy_vector("after"))
    return None if copies == [VECTOR] * 2 else f"the copies of {VECTOR} are {copies}"


if __name__ == "__main__":
    run_scenario(check_migration)
