# An empty member never joined beside a vacant seat

An independent test of replaced members found two ways to it. In both, nothing was served until the lost zone was back.

An empty disk believes a lone peer about its cluster only if that names its address as its *partner*.

| Script | Cause | Fix |
| --- | --- | --- |
| `empty_member_beside_a_vacant_seat_never_joins_a_restarted_survivor.py` | The survivor had restarted. It named its partner only once it took part, for which it needed that partner. Before that, it waited for an answer about its stamp, which a member without a cluster refused. | It names its partner as soon as it has read its log, and a member without a cluster answers that it knows no leader. |
| `machine_that_a_member_moved_from_keeps_its_empty_successor_out.py` | The survivor had fallen back on its seed, where the member's former machine ran, and named that address. The empty member refused the probe that would have brought it back. | Such a refusal from the address in a current roster counts as an answer. |

The tests are in `testing/sim/tests/addresses/leftovers.rs`. Neither fix has a cost.
Of the first row's two changes, the answer about the stamp is the one that the story needs. It passes without the other.
