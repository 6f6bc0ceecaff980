"""Every link in a document, and every page or heading that the code cites, must exist."""

import functools
import re
import subprocess
import unittest
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
CODE = re.compile(r"```.*?```|`[^`\n]*`", re.DOTALL)
# A page, and perhaps the quoted heading before it. A message may be broken over lines anywhere.
CITATION = re.compile(r"""(?:['"]([A-Z][^'"\n]+)['"] in `?)?(docs/[a-z/-]+\.md)""")


def tracked(*patterns):
    names = subprocess.check_output(["git", "ls-files", "--", *patterns], cwd=ROOT, text=True)
    return [ROOT / name for name in names.splitlines() if (ROOT / name).is_file()]


def anchor(heading):
    return re.sub(r"[^\w -]", "", re.sub(r"\]\([^)]*\)", "", heading).lower()).replace(" ", "-")


@functools.cache
def anchors(page):
    text = re.sub(r"(?s)```.*?```", "", page.read_text())
    return {anchor(heading) for heading in re.findall(r"(?m)^#+ (.*)", text)}


def exists(path, name):
    return path.exists() and (not name or path.suffix != ".md" or name in anchors(path))


class Manual(unittest.TestCase):
    maxDiff = None

    def test_every_link_leads_to_its_file_and_heading(self):
        dead = []
        for page in tracked("*.md"):
            for link in re.findall(r"\]\(([^):\s]+)\)", CODE.sub("", page.read_text())):
                path, _, name = link.partition("#")
                if not exists(page.parent / path if path else page, name):
                    dead.append(f"{page.relative_to(ROOT)}: {link}")
        self.assertEqual(dead, [])

    def test_the_code_cites_only_pages_and_headings_that_exist(self):
        dead = []
        for file in tracked("*.rs", "*.py", "*.go", "*.proto", "*.sh", "*.toml", "deploy", ":!journal"):
            text = re.sub(r"\\\n\s*", "", file.read_text()).replace('\\"', '"')
            for heading, page in CITATION.findall(text):
                if not exists(ROOT / page, anchor(heading)):
                    dead.append(f"{file.relative_to(ROOT)}: {page} {heading}")
        self.assertEqual(dead, [])


if __name__ == "__main__":
    unittest.main()
