A cluster without a ready gateway is no longer healthy, so the script waits for `is_whole`, which has the former conditions of `is_healthy`. Nothing else differs.
