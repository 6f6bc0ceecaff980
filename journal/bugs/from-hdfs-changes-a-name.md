# from-hdfs-changes-a-name

**Who found it.** An independent test with the real image viewer.

**How it showed.** The name `a%x0A,b` was imported with a line feed in it, and nothing said so.

**Cause.** The viewer prints a line feed as `%x0A`, and does not escape those four characters. In a quoted path, the two cannot always be told apart.

**Fix.** The script warns of each name that it decodes. Refusing the table would stop a whole move for one name.

**Test.** `test_a_name_that_may_have_been_changed_is_named`.

**Cost.** One warning for each name that really has a line break.
