"""Tests from-hdfs.py with rows in the form that the image viewer of Hadoop 3.5.0 writes."""

import subprocess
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


if __name__ == "__main__":
    unittest.main()
