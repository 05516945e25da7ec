"""status proposes the removal of the only intact copy."""

import os
import subprocess
import time

from cluster import Cluster, Node, run_reproduction, wait_until
from steps import VECTOR_CONFIG, get_peer_id, poll_until, print_logs, stop_process

POINT_COUNT = 200
MARKER = "corruptible-payload-"
FLAGS = ["--shutdown-delay=0s", "--rebuild-delay=1h"]


def count_readable_points(node: Node) -> int | None:
    body = {"ids": list(range(POINT_COUNT)), "with_payload": True, "with_vector": True}
    status, response = node.send_request("POST", "/collections/items/points", body, 8)
    if status != 200:
        print(status, str(response)[:250])
        time.sleep(3)
    return len(response["result"]) if status == 200 else None


def reproduce_bug(binary: str, is_control: bool) -> str | None:
    with Cluster(binary, 3, FLAGS) as cluster:
        corrupt, lagging, intact = cluster.nodes
        corrupt.get_result("PUT", "/collections/items", VECTOR_CONFIG | {"shard_number": 1})
        intact_id = get_peer_id(intact)
        time.sleep(3)
        lagging.kill_process()
        time.sleep(7)
        points = [
            {"id": index, "vector": [index, 1], "payload": {"text": MARKER + os.urandom(500).hex()}}
            for index in range(POINT_COUNT)
        ]
        corrupt.get_result("PUT", "/collections/items/points?wait=true", {"points": points})
        # These writes exceed the log that is retained for the lagging replica.
        filler = [{"id": 10**6, "vector": [0, 1], "payload": {"text": os.urandom(2**19).hex()}}]
        for _ in range(300):
            corrupt.get_result("PUT", "/collections/items/points?wait=true", {"points": filler})

        def list_record_files() -> list:
            paths = (corrupt.data_directory / "replicas").rglob("*")
            return [
                path for path in paths if path.is_file() and MARKER.encode() in path.read_bytes()
            ]

        time.sleep(4)
        stop_process(corrupt)
        intact.kill_process()
        assert list_record_files()
        for path in list_record_files():
            with path.open("r+b") as file:
                file.seek(path.read_bytes().find(MARKER.encode()) + 100)
                file.write(b"\xff" * 16)
        cluster.flags.append("--scrub-interval=2s")
        for node in (corrupt, lagging):
            node.delete_boot_record()
            cluster.start_node(node)
        wait_until(lambda: list(corrupt.data_directory.rglob("*.suspect")), 40, "the scrub")
        time.sleep(3)
        print(corrupt.get_result("GET", "/cluster/overview")["shards"])

        command = [binary, "status", "--url", f"http://127.0.0.1:{lagging.http_port}"]
        output = subprocess.run(command, capture_output=True, text=True, check=False).stdout
        print(output)
        if f"remove {intact_id} --force" in output and not is_control:
            subprocess.run([binary, "remove", str(intact_id), "--force", *command[2:]], check=True)
        intact.log_path.write_text("")
        cluster.start_node(intact)
        if poll_until(lambda: count_readable_points(corrupt) == POINT_COUNT, 30):
            return None
        print(corrupt.get_result("GET", "/cluster/overview")["shards"])
        paths = [path for path in intact.data_directory.rglob("*") if path.is_file()]
        print(
            "intact files:", [str(path) for path in paths if MARKER.encode() in path.read_bytes()]
        )
        print(f"exit code of peer {intact_id}: {intact.process.poll()}")
        print_logs([intact], 20)
        return f"acknowledged points are unreadable, and peer {intact_id} cannot return with them"


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
