# T: Two machines gave their new nodes one name

**How it showed.** Found by a tester of the operator's tools. `cluster add` ran on six machines at once, and exited with 0 on all, but the cluster had gained three nodes. The three twins waited with empty
directories. After a power cut they came back first and passed for replacements, in all three zones. The nodes with the only copies were then turned away (`testing/reproducers/operations/add_on_two_machines_gives_one_name.py`).

**The cause.** A command took the first name that the status did not show, under a lock that is one machine's. It then waited for that name to serve, and saw the other machine's node.

**The fix.** Each machine of a zone has numbers of its own, which it works out from what `elsewhere.json` has always held (`names_to_give`). Waiting for the right process would not have been enough: of two
nodes that register at once, the second can replace the first.

**The test.** `no_two_machines_give_the_same_name`, for every plan of up to 27 machines with fewer than three nodes each, and the script.

**What it cost.** Where a zone has several machines, the numbers in names can have gaps. Whoever starts nodes by hand must still choose names that differ.

## Attacked

The numbering was worked through for uneven plans, and six machines added nodes at once before a power cut. No name was given twice.
