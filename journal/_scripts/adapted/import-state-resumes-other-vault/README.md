The first import must fail for one record. `cas_required` is now imported, so that record has `delete_version_after` instead. Nothing else differs.
