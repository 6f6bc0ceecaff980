# reboot-after-failed-syncs

This is [failed-sync-shortens-a-segment](failed-sync-shortens-a-segment.md), with a reboot straight after the failed syncs.
