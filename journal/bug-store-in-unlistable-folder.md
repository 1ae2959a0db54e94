# A first start failed in a folder of the mode 1733

**Found by** the check of how stores are made.

**How it showed.** The join failed with "permission denied". The second start worked.

**Cause.** A new folder's name is made durable by syncing its parent, and that takes the right to list it.

**Fix.** Without that right, the whole file system is synced through the new folder. That can take long on a busy disk, once.

**Test.** `a_store_can_be_made_in_a_folder_that_cannot_be_listed`.
