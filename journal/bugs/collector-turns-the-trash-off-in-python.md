# collector-turns-the-trash-off-in-python

This is a form of [collector-turns-the-trash-off](collector-turns-the-trash-off.md), whose page has the cause, the fix and the tests.
Its reproduction used only the Python client's own calls, and could pass by luck.
