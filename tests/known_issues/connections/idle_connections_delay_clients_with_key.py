"""Idle connections without a key, which reconnect when closed, delay every new connection.

The control stays below the node's limit of anonymous connections.
"""

import asyncio
import resource
import time

from local_cluster import Cluster, Node, run_check

API_KEY = "k" * 40


async def hold_connection(port: int) -> None:
    while True:
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", port)
            try:
                await reader.read()
            finally:
                writer.close()
        except OSError:
            await asyncio.sleep(0.1)


async def measure_requests(node: Node, connection_count: int) -> list[tuple[str, int, float]]:
    tasks = [asyncio.create_task(hold_connection(node.http_port)) for _ in range(connection_count)]
    await asyncio.sleep(4)
    results = []
    for path in ["/livez", "/collections"] * 2:
        start_time = time.monotonic()
        status, _ = await asyncio.to_thread(node.send_request, "GET", path, None, 2)
        results.append((path, status, round(time.monotonic() - start_time, 2)))
    for task in tasks:
        task.cancel()
    return results


def find_violation(binary: str, is_control: bool) -> str | None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Cluster(binary, 1, ["--api-key", API_KEY], 1 << 30) as cluster:
        results = asyncio.run(measure_requests(cluster.nodes[0], 500 if is_control else 3_500))
        print(results)
        return None if all(status == 200 for _, status, _ in results) else str(results)


if __name__ == "__main__":
    run_check(find_violation)
