"""Prepares the disks of a salvage."""
import signal

from harness import Cluster, wait_until


def stop_and_restart_peer(cluster: Cluster, stopped_name: str, peer_name: str) -> None:
    """The new process of peer_name does not know when stopped_name fell silent."""
    names = (stopped_name, peer_name)
    cluster.signal_nodes(signal.SIGKILL, *names)
    wait_until(lambda: not any(cluster.get_nodes()[name]["pid"] for name in names), 10)
    identity_file = cluster.data_directory / stopped_name / "identity"
    identity = identity_file.read_bytes()
    identity_file.write_text("an invalid identity prevents the start")
    cluster.run_cli("cluster", "start", check=False)
    identity_file.write_bytes(identity)
    if not wait_until(lambda: cluster.get_nodes()[peer_name]["state"] == "up", 60):
        raise RuntimeError(f"{peer_name} is not up 60 s after its restart")
