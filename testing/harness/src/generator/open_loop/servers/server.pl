# A server that nothing is tuned on, to check what was tuned on the other two. It keeps its objects
# in a hash table, and closes each connection. server.rs describes its requests.

use strict;
use integer;
use IO::Socket::INET;
use POSIX 'uname';

my ($OBJECTS, $PAYLOAD_BYTES) = ($ARGV[0], 1000);
open my $urandom, '<:raw', '/dev/urandom' or die;

sub random_bytes { sysread $urandom, my $bytes, $_[0]; $bytes }
sub checksum { $_[1] + unpack '%32N*', $_[0] }

sub item {
    my ($number, $value) = @_;
    my $payload = random_bytes($PAYLOAD_BYTES);
    [$payload, $value ^ checksum($payload, $number)];
}

# Shifts are arithmetic under `use integer`, so each is masked.
sub mix {
    my $z = shift;
    $z = ($z ^ $z >> 30 & (1 << 34) - 1) * 0xBF58476D1CE4E5B9;
    $z = ($z ^ $z >> 27 & (1 << 37) - 1) * 0x94D049BB133111EB;
    $z ^ $z >> 31 & (1 << 33) - 1;
}

my %heap = map { $_ => item($_, 0) } 0 .. $OBJECTS - 1;
my ($boot_id, $counter) = (unpack('H*', random_bytes(16)), 0);

sub work {
    my ($read, $write, $values) = map { $_[0] =~ /"$_":\[(.*?)\]/ } qw(read write values);
    my ($digest, @values) = (0, $values =~ /\w+/g);
    $digest = mix($digest + 1 + ($heap{$_}[1] ^ checksum($heap{$_}[0], $_))) for $read =~ /"page":(\d+)/g;
    my @written = $write =~ /"page":(\d+)/g;
    $heap{ $written[$_] } = item($written[$_], hex $values[$_]) for 0 .. $#values;
    open my $log, '>>', '/var/log/requests' or die;
    printf $log "%d %s\n", ++$counter, $values[0];
    sprintf ',"digest":"%016x"', $digest;
}

$SIG{PIPE} = 'IGNORE';
my $listener = IO::Socket::INET->new(LocalAddr => '127.0.0.1:8080', Listen => 128) or die;
while (my $client = $listener->accept) {
    my $head = do { local $/ = "\r\n\r\n"; <$client> } or next;
    my ($length) = $head =~ /^content-length: *(\d+)/im;
    read($client, my $request, $length) == $length or next;
    my ($digest, $name) = ($length ? work($request) : '', (uname)[1]);
    my $body = qq({"name":"$name","boot_id":"$boot_id","counter":$counter,"pid":0$digest});
    print $client "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: ", length $body, "\r\n\r\n$body";
    close $client;
}
