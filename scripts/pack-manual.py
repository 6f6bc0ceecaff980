#!/usr/bin/env python3
"""Usage: scripts/pack-manual.py FOLDER

Copies the manual into FOLDER, for a release. A link to a file that stays behind, such as a page of
the journal, becomes that file's path in the source.
"""

import os
import re
import shutil
import sys
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent
FILES = ["README.md", "CHANGELOG.md", "CONTRIBUTING.md", "LICENSE", "scripts/from-hdfs.py"]
FILES += ["clients/go/README.md", "clients/python/README.md"]
FILES += ["crates/measuring/README.md", "crates/testing/README.md", "tools/outside-check/promises.md"]
FOLDERS = ["docs", "deploy", "proto", "workloads"]
# Code comes first, so that what looks like a link inside it is passed over.
CODE_OR_LINK = re.compile(r"```.*?```|`[^`\n]*`|!?\[([^][]*)\]\(([^):#\s]+)(?:#[^)]*)?\)", re.DOTALL)


def unlink_missing(page: Path, top: Path) -> None:
    def replace(found: re.Match[str]) -> str:
        text, target = found.groups()
        if target is None or (page.parent / target).exists():
            return found[0]
        path = os.path.relpath(page.parent / target, top)
        return f"{text} (in the source)" if path in text else f"{text} (`{path}` in the source)"

    page.write_text(CODE_OR_LINK.sub(replace, page.read_text(encoding="utf-8")), encoding="utf-8")


def main(top: Path) -> None:
    for name in FOLDERS:
        shutil.copytree(ROOT / name, top / name)
    for name in FILES:
        (top / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, top / name)
    for page in top.rglob("*.md"):
        unlink_missing(page, top)


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    main(Path(sys.argv[1]))
