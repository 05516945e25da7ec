"""The Kubernetes example."""

import yaml
from dev_cluster import REPOSITORY_ROOT


def test_container_limits_equal_its_requests() -> None:
    """A node sizes its thread pools and budgets from limits, and cannot see requests."""
    documents = yaml.safe_load_all((REPOSITORY_ROOT / "packaging/kubernetes.yaml").read_text())
    (stateful_set,) = (document for document in documents if document["kind"] == "StatefulSet")
    (container,) = stateful_set["spec"]["template"]["spec"]["containers"]
    assert container["resources"]["limits"].keys() == {"cpu", "memory"}
    assert container["resources"]["limits"] == container["resources"]["requests"]
