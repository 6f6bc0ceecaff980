# second-desk-undoes-a-grant

**Found by** an independent test of the fixes for keys.

**How it showed.** One operator took a volume from a client. Another, with an older `ca.pem`, gave that client a new key and copied their file. The ended key worked again, and `health` was silent.

**Cause.** A node kept its own lines only if the file's were the first of them. Any other list replaced them, however wide.

**Fix.** Lists that have diverged cannot be ordered, so the node applies the volumes that both grant, and reports the file. Only a line that is appended to a file with which the node agreed gives a volume back. The node remembers the lists that it has read, so that an older one is not taken for a longer one.

**Test.** The fault case of this name, and `a_file_that_has_diverged_can_only_take_volumes_away`.
