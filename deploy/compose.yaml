# Five secure nodes on one machine, from the image that $LOOM_IMAGE names. README.md has the commands.

x-image: &image
  image: ${LOOM_IMAGE:-emberfall}
  read_only: true
  init: true

x-settings: &settings
  LOOM_KEYS: /etc/loom/keys
  LOOM_SEEDS: n0:7800,n1:7800,n2:7800,n3:7800,n4:7800
  LOOM_CORES: "1"
  # Each of the five would otherwise budget for three quarters of the machine.
  LOOM_MEMORY_MIB: "1024"
  LOOM_DRAIN_ON_STOP: "30"

x-node: &node
  <<: *image
  command: ["node"]
  restart: unless-stopped
  # The drain's time, and the ten seconds that a handover may take.
  stop_grace_period: 45s
  healthcheck:
    test: ["CMD", "/usr/local/bin/application", "probe", "caughtupz", "--address", "localhost:7700"]
    interval: 5s
    timeout: 6s
    start_period: 60s

services:
  n0:
    <<: *node
    environment: { <<: *settings, LOOM_NAME: n0, LOOM_MACHINE: n0, LOOM_ADVERTISE: n0 }
    ports: ["127.0.0.1:7700:7700"]
    volumes: ["n0:/var/lib/loom", "keys:/etc/loom/keys:ro"]
  n1:
    <<: *node
    environment: { <<: *settings, LOOM_NAME: n1, LOOM_MACHINE: n1, LOOM_ADVERTISE: n1 }
    ports: ["127.0.0.1:7701:7700"]
    volumes: ["n1:/var/lib/loom", "keys:/etc/loom/keys:ro"]
  n2:
    <<: *node
    environment: { <<: *settings, LOOM_NAME: n2, LOOM_MACHINE: n2, LOOM_ADVERTISE: n2 }
    ports: ["127.0.0.1:7702:7700"]
    volumes: ["n2:/var/lib/loom", "keys:/etc/loom/keys:ro"]
  n3:
    <<: *node
    environment: { <<: *settings, LOOM_NAME: n3, LOOM_MACHINE: n3, LOOM_ADVERTISE: n3 }
    ports: ["127.0.0.1:7703:7700"]
    volumes: ["n3:/var/lib/loom", "keys:/etc/loom/keys:ro"]
  n4:
    <<: *node
    environment: { <<: *settings, LOOM_NAME: n4, LOOM_MACHINE: n4, LOOM_ADVERTISE: n4 }
    ports: ["127.0.0.1:7704:7700"]
    volumes: ["n4:/var/lib/loom", "keys:/etc/loom/keys:ro"]

  # Founds the cluster, unless it is founded, puts its id among the keys, and ends.
  init:
    <<: *image
    command: ["init", "--address", "n0:7700", "--nodes", "5", "--save-id"]
    environment: { LOOM_KEYS: /etc/loom/keys }
    volumes: ["keys:/etc/loom/keys"]
    depends_on: [n0, n1, n2, n3, n4]

  # Run by hand: once to make the keys, and again for each token.
  keys:
    <<: *image
    profiles: [tools]
    command: ["keys", "--host", "n0,n1,n2,n3,n4"]
    environment: { LOOM_KEYS: /etc/loom/keys }
    volumes: ["keys:/etc/loom/keys"]

volumes:
  keys:
  n0:
  n1:
  n2:
  n3:
  n4:
