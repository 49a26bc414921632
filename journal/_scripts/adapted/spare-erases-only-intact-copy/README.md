A compact item has an eighth of the secret, so the size check and the offset of the inverted bit use that size. A cluster without a ready gateway is no longer healthy, so the script waits for `is_whole`. Nothing else differs.
