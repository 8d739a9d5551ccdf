# A client that read slowly but steadily was cut off

**Who found it.** An independent test of the fix of X11.

**How it showed.** An answer of 9 MB that was read at 25 KB/s ended half way: `testing/reproducers/clients/steady_slow_reader_is_cut_off.py`.

**The cause.** Only a write that succeeds shows that a client reads. The kernel took 4 MB, and woke the writer only once a third of that was gone.

**The fix.** A client's socket holds at most 128 KB that are not yet sent.

**The test.** `the_kernel_holds_less_of_an_answer_than_a_slow_client_reads_in_time`.

**What it cost.** A large answer takes more system calls. That was not measured.
