# R21: `cluster up` dropped `--snapshot-folder` for an existing cluster

An independent test of the operator's tools gave that flag to a cluster that existed. The command succeeded, and repositories were still refused.

The other flags were compared with the cluster's settings, but not this one, nor `--s3-clients`. Both are now taken if the nodes have them already, and are otherwise refused with the setting to change, as `--memory` is.
Writing them into the nodes' files would have overwritten an operator's edits, and had no effect on nodes that run.

The test is `starting_a_cluster_again_drops_no_snapshot_folder_in_silence`. The fix costs nothing.
