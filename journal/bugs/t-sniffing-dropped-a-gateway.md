# T: A client that sniffed passed over a gateway that coordinates

**How it showed.** Found by a tester of clients, with opensearch-py and `testing/reproducers/clients/sniffing_drops_a_gateway_that_coordinates.py`. Where every gateway had the roles `gateway,coordinator`, the client found "no viable hosts".

**The cause.** `_nodes` gave such a node only the role `cluster_manager`, and clients send nothing to a dedicated one.

**The fix.** It also has `ingest`, which clients take to mean that it serves requests.

**The test.** `a_gateway_does_not_pass_for_a_dedicated_cluster_manager` failed without the fix. The script holds.

**What it cost.** Nothing. There are still no pipelines.
