# Two limits that real clients meet

An independent test of clients and connectors found them. Both are documented, both get a clear 400, and both are open, since each cure is a new feature.

- **Hibernate Search cannot scroll a hierarchy of entities:** `hibernate_cannot_scroll_a_hierarchy_of_entities.py`. A scroll of several indexes takes no order. It would need a place in each index in its id, and a merge of their pages.
- **Wagtail cannot index a type of page that boosts its title otherwise:** `wagtail_cannot_index_a_page_that_boosts_its_title.py`. That changes a `copy_to`. Postings are removed by making them again, so each document would have to be read by the `copy_to` of its own epoch, in partitions, in searches that read texts, and in restores.
