"""After the disks go back to copies from before `remove-node` of a writer, the newest cluster file
counts as outdated, so add-node, remove-node and move-node all refuse.

--control keeps the current disks.
"""
import argparse
import shutil

from harness import BugFound, run_reproduction, start_cluster


def reproduce_bug(options: argparse.Namespace) -> None:
    image_directory = options.scratch_directory / "image"
    with start_cluster(options, "--writers", 2, "--writer-threads", 1) as cluster:
        cluster.run_cli("cluster", "stop")
        shutil.copytree(cluster.data_directory, image_directory)
        cluster.start_nodes()
        cluster.run_cli("cluster", "remove-node", "writer-2")
        cluster.run_cli("cluster", "stop")
        if not options.control:
            for image in list(image_directory.glob("storage-*")):
                shutil.rmtree(cluster.data_directory / image.name)
                image.rename(cluster.data_directory / image.name)
        cluster.start_nodes()
        result = cluster.run_cli("cluster", "add-node", "storage", check=False)
        if result.returncode:
            raise BugFound(f"expected add-node to exit with 0, got: {result.stdout.strip()}")


if __name__ == "__main__":
    run_reproduction(reproduce_bug)
