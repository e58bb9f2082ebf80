"""Checks that each given file under src/ includes only its own layer and lower ones.

The add_layer calls in CMakeLists.txt define the layers. Usage: check_layers.py FILE...
"""

import re
import sys
from collections.abc import Iterator
from pathlib import Path

# The subdirectories of a layer, lowest first. Each may not include a later one.
SUBLAYERS = {
    "cli": ["client", "cluster", "backup", "repository", "bench"],
    "sql": ["spill", "catalog", "parser", "plan", "binder", "planner", "evaluator", "table",
            "executor", "plan_cache", "copy", "ddl", "system", "settings", "context",
            "foreign_key", "plpgsql", "replication", "builtins", "session"],
}


def read_visible_layers(cmake_text: str) -> dict[str, set[str]]:
    """Returns, for each layer, itself and the layers on which it depends transitively."""
    visible_layers: dict[str, set[str]] = {}
    for arguments in re.findall(r"^add_layer\((.*?)\)", cmake_text, re.MULTILINE | re.DOTALL):
        layer, *dependencies = arguments.split()
        visible_layers[layer] = {layer}.union(*(visible_layers.get(d, ()) for d in dependencies))
    return visible_layers


def find_violations(path: Path, visible_layers: dict[str, set[str]]) -> Iterator[str]:
    layer, sublayer = path.parts[1:3]
    sublayers = SUBLAYERS.get(layer, [])
    higher_sublayers = sublayers[sublayers.index(sublayer) + 1:] if sublayer in sublayers else []
    for line_number, line in enumerate(path.read_text().splitlines(), start=1):
        include = re.match(r'#include "(([^/"]+)/.*)"', line)
        if include and include[2] not in visible_layers[layer]:
            yield f"{path}:{line_number}: layer {layer} may not include {include[1]}"
        if include and any(include[1].startswith(f"{layer}/{name}/") for name in higher_sublayers):
            yield f"{path}:{line_number}: {layer}/{sublayer} may not include {include[1]}"


def check_files(paths: list[Path]) -> int:
    visible_layers = read_visible_layers(Path("CMakeLists.txt").read_text())
    violations = [text for path in paths for text in find_violations(path, visible_layers)]
    for violation in violations:
        print(violation, file=sys.stderr)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(check_files([Path(argument) for argument in sys.argv[1:]]))
