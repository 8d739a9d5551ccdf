# A cluster is founded once

## The problem

`--found` is harmless while any member has its disk. But the chart gave it to the seeds at every start until somebody upgraded the release with `found=false`, and the systemd unit did until somebody removed a file.
If all volumes were lost meanwhile, an empty cluster came up green within 1.4 s (`chart_founds_again_after_lost_volumes.py`, `unit_founds_again_after_lost_disks.py`).
The disks cannot remember the founding, since they are what is lost. So the order must be used up somewhere else.

## The options for the chart

| Option | Why not |
| --- | --- |
| Render the flag only when `.Release.IsInstall` | It stays until the first upgrade. Tools that render with `helm template` always install. |
| A deadline in the flag | A wall clock would decide, and each new rendering would renew it. |
| A hook that edits the ConfigMap | It takes an image with `kubectl`, and rights in the API. |
| A `post-install` hook that founds the cluster | With `--wait`, it runs only once the pods are ready, which they are not before. |
| **An ordinary Job that runs `epochal found`** | **Chosen.** Kubernetes remembers that it has completed. |

`epochal found` is what `cockroach init` is. It calls the seeds on the nodes' own port, since a seed need not be a gateway, and the chart's Secret has a node's certificate but no API key. A member keeps the order in memory until it has registered.

The price is that a Job cannot be changed. An upgrade of the image fails while `found` is still true, which is loud and loses nothing. None of this has run on a real Kubernetes cluster.

## The other ways

- **The unit** removes `/run/epochal.once` as it starts the node. That also ends `--without-seed` after one start.
- **`cluster up`** already used up a file of its own.
- **`serve`** founds a cluster in any empty directory, and still does. It is one node for development, and a new directory is how one asks for a new cluster.
- **`--found`** stays for scripts that give it once.
