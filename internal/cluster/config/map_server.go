package config

import "errors"

// MapServer configures one server of the map service.
type MapServer struct {
	ListenAddress string `toml:"listen_address"`
	// AdvertisedAddress is where the other servers reach this one. If it is empty,
	// it is ListenAddress.
	AdvertisedAddress string `toml:"advertised_address,omitempty"`
	DataDirectory     string `toml:"data_directory"`
	// CollectorAddresses holds the host:port of each collector, which renews the server's certificate.
	CollectorAddresses []string `toml:"collector_addresses,omitempty"`
	TLS                TLS      `toml:"tls"`
}

type mapServerDocument struct {
	header
	MapServer
}

// LoadMapServer reads and validates a map server's file. All paths in the result are absolute.
func LoadMapServer(file string) (*MapServer, error) {
	var document mapServerDocument
	if err := loadDocument(file, &document, document.resolveFields); err != nil {
		return nil, err
	}
	return &document.MapServer, nil
}

func (m *MapServer) resolveFields(directory string) error {
	err := errors.Join(
		validateAddress("listen_address", m.ListenAddress),
		resolvePath(directory, "data_directory", &m.DataDirectory),
		validateAddresses("collector_addresses", m.CollectorAddresses),
		m.TLS.resolveFields(directory, "tls."),
	)
	if m.AdvertisedAddress != "" {
		err = errors.Join(err, validateAddress("advertised_address", m.AdvertisedAddress))
	}
	return err
}

func validateAddresses(key string, addresses []string) (err error) {
	for _, address := range addresses {
		err = errors.Join(err, validateAddress(key, address))
	}
	return err
}
