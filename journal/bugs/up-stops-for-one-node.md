# up-stops-for-one-node

See [member-add-ends-up](member-add-ends-up.md), which has the same cause.
