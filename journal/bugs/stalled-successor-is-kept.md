# stalled-successor-is-kept

The fault case of this name is a test of [hung-successor-blocks-a-rebuild](hung-successor-blocks-a-rebuild.md), whose page has the cause and the fix.
A successor answers but never finishes its copy, and another spare must take its place.
