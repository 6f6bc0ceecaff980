# far-gateway-fails-large-calls

This is a form of [far-gateway-fails-a-batch](far-gateway-fails-a-batch.md), whose page has the cause, the fix and the tests.
