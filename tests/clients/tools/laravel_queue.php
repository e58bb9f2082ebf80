<?php
// Laravel's database queue, which reserves a job with SKIP LOCKED in an interactive transaction.
// With a count, creates that many jobs. Otherwise runs jobs, and prints their payloads.
require 'Illuminate/Queue/autoload.php';

$database = new Illuminate\Database\Capsule\Manager();
$database->addConnection(['driver' => 'pgsql', 'url' => getenv('DATABASE_URL')]);
$connection = $database->getConnection();
$queue = new Illuminate\Queue\DatabaseQueue($connection, 'jobs', 'default', 3600);
$queue->setContainer($database->getContainer());

if ($argc == 2) {
    $connection->getSchemaBuilder()->create('jobs', function ($table) {
        $table->bigIncrements('id');
        $table->string('queue')->index();
        $table->longText('payload');
        $table->unsignedTinyInteger('attempts');
        $table->unsignedInteger('reserved_at')->nullable();
        $table->unsignedInteger('available_at');
        $table->unsignedInteger('created_at');
    });
    foreach (range(1, $argv[1]) as $number) {
        $queue->pushRaw((string) $number);
    }
    exit;
}
while ($job = $queue->pop()) {
    echo $job->getRawBody(), "\n";
    $job->delete();
}
