package gateway

// ConvertObject returns the secret that a put of the KV object data stores. Its
// errors never quote data.
func ConvertObject(data []byte) ([]byte, error) { return parseData(data) }
