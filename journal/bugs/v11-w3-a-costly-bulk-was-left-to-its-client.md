# W3: The rest of a costly bulk was left to its client

**How it showed.** In an independent test of clients, elasticdump stored 40 of 300 documents on an idle cluster and exited with 0. JavaScript's helper stored a quarter.

**The cause.** Only its bytes had a bulk applied in instalments. One that cost too much got one epoch, and a 429 for each other item. Those clients resend such items never, or three times.

**The fix.** From cluster version 11, the items that had no room are an instalment's *rest*, and are cut into instalments that follow it. That goes by kept results alone, so every copy of a keyed bulk does the same.
A bulk that fits one epoch is sent just as before. One whose first epoch was at version 10 never goes on, since its client may have sent the rest again. `atomic` is no part of a key, so a keyed atomic bulk keeps refusals under the keys of its rest.

| Option | Why not |
| --- | --- |
| Send all of the rest again in each epoch | It stages 10 MB a hundred times, if an epoch takes a hundredth. |
| Cut by the dry run's estimate | That does not see old versions, and differs between gateways. |
| Bind `atomic` to the key | A retry that spans the upgrade would get a 422. |
| Keep the default `timeout` of 5 s, or take OpenSearch's minute | elasticdump's bulk of n-grams needs more than the first on a few cores. With the second, JavaScript's client gives up after 30 s and sends all of it again. So it is 25 s. |

**The tests.** `api::instalments`, `elasticdump_drops_documents_and_succeeds.py` and `javascripts_bulk_helper_*.py`. The tests of the 429s now ask for `atomic`.

**What it cost.** The contract: such a bulk is seen in parts, and with a key it gets a 504 if its time runs out. Each bulk's writes are copied once more at the gateway, without their documents. A keyed atomic bulk with a rest takes more epochs.
