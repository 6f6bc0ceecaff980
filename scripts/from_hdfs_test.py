"""Tests from-hdfs.py with rows in the form that the image viewer of Hadoop 3.5.0 writes."""

import re
import subprocess
import tempfile
import unittest
from pathlib import Path

HEADING = "Path\tReplication\tModificationTime\tAccessTime\tPreferredBlockSize\tBlocksCount\tFileSize\tNSQUOTA\tDSQUOTA\tPermission\tUserName\tGroupName\n"


def row(path, permission="-rw-r--r--"):
    return f"{path}\t1\t2027-01-08 16:13\t2027-01-08 16:13\t134217728\t1\t526\t0\t0\t{permission}\troot\tno-such-group\n"


def convert(text):
    return subprocess.run([Path(__file__).with_name("from-hdfs.py")], input=text.encode(), capture_output=True, check=False)


class Conversion(unittest.TestCase):
    def test_odd_names_and_modes_are_kept_however_the_file_was_saved(self):
        names = {'"/quo""te"': 'quo"te', "/ta\tb": "ta\tb", '"/new%x0Aline"': "new\nline", "/café": "café"}
        text = HEADING + "".join(map(row, names)) + row("/tmp", "drwxrwxrwt+")
        expected = [f"f 526 644 0:65534 1799424780 {name}" for name in names.values()]
        for saved in (text, "\ufeff" + text.replace("\n", "\r\n")):
            done = convert(saved)
            self.assertEqual(done.stdout.decode().split("\0"), [*expected, "d 526 1777 0:65534 1799424780 tmp", ""])
            self.assertIn(b"no group 'no-such-group'", done.stderr)

    def test_other_input_is_refused_by_its_line(self):
        for text, line in [(row("/a"), 1), (HEADING + "/a\t1\n", 2), (HEADING + row("/a") + row("/b")[:-3], 3)]:
            done = convert(text)
            self.assertEqual(done.returncode, 1)
            self.assertIn(f"error: line {line} ", done.stderr.decode())

    def test_a_name_that_may_have_been_changed_is_named(self):
        self.assertIn(b"'/a%x0A,b' is taken for", convert(HEADING + row('"/a%x0A,b"')).stderr)
        self.assertNotIn(b"is taken for", convert(HEADING + row("/a%x0Ab") + row('"/a,b"')).stderr)

    def test_a_link_does_not_become_an_empty_file(self):
        done = convert(HEADING + row("/link", "-rwxrwxrwx").replace("134217728", "0") + "\n")
        self.assertEqual((done.returncode, done.stdout[:2]), (0, b"l "))


class Manual(unittest.TestCase):
    # As Hadoop does, it names each image for its last edit, and reads only the first word after -i.
    HDFS = """hdfs() { case $2 in -fetchImage) echo $EDIT > "$3/fsimage_$EDIT" ;; -p) cp "$5" "${@: -1}" ;; esac; }\n"""

    def follow(self, word, before, after=""):
        page = (Path(__file__).parents[1] / "docs/moving-from-hdfs.md").read_text()
        steps = next(block for block in re.findall(r"(?s)```sh\n(.*?)```", page) if word in block)
        script = "".join(f"{it}\n{steps}\n" for it in before) + after
        with tempfile.TemporaryDirectory() as folder:
            return subprocess.check_output(["bash", "-ec", self.HDFS + script], cwd=folder, text=True)

    def test_the_move_does_not_take_the_image_of_a_rehearsal(self):
        self.assertEqual(self.follow("-fetchImage", ["EDIT=1", "EDIT=2"], "cat image.tsv"), "2\n")

    def test_a_quota_is_listed_though_its_row_comes_before_the_root(self):
        rows = [row(path, "drwxr-xr-x").replace("\t0\t0\t", "\t7\t-1\t") for path in ("/first", "/")]
        self.assertEqual(self.follow("awk", [f"echo -n '{HEADING}{''.join(rows)}' > image.tsv"]), "7 -1 /first\n")


if __name__ == "__main__":
    unittest.main()
