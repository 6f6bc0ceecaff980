# full-volume-refuses-an-exchange

**Found by** an independent test of the namespace.

**How it showed.** In a volume that was out of memory, an exchange of two files in one directory gave `no_space`. The same swap as three renames worked.

**Cause.** Each leg was judged as a rename to a free name, and the second starts from a hidden name of one byte.

**Fix.** From format 5 on, each leg is judged as a replacement of the entry that leaves. Within one volume and partition an exchange always goes on. Judging the second leg by its true name
would still have refused names of different lengths, though an exchange keeps both.

**Test.** `a_volume_that_is_out_of_memory_refuses_only_an_exchange_that_enlarges_a_partition`.

**Cost.** None.
