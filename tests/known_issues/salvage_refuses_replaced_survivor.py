"""A salvage refuses two survivors that hold everything, if the repair had replaced one of them.

storage-1 stops and is replaced before all nine nodes stop. --control keeps it running.

Depends on timing.
"""
import signal

from harness import Cluster, run_reproduction, wait_until
from support.survivors import SURVIVORS, check_staggered_salvage


def replace_first_survivor(cluster: Cluster) -> None:
    name = SURVIVORS[0]
    cluster.signal_nodes(signal.SIGKILL, name)
    if not wait_until(lambda: cluster.get_nodes()[name]["replicas"] == 0, 60):
        raise RuntimeError(f"{name} is not replaced after 60 s")


run_reproduction(
    lambda options: check_staggered_salvage(
        options, replace_first_survivor, "--replace-after-s", "5", refusal="different memberships"
    )
)
